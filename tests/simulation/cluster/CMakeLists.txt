snapshard_add_test(simulation_test base_cluster standby
                   SHARD_BY_SEED RandomFaultTest.KeepsThePromises)
snapshard_add_lowest_version_test(simulation_test
  Random*:BaseBackupTest.RestoresAnAddedGroupFromItsPartOfAnIncompleteOne-*.Replays* 1-20)
