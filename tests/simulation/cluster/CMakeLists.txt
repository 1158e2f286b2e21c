snapshard_add_test(simulation_test base_cluster standby
                   SHARD_BY_SEED RandomFaultTest.KeepsThePromises)
