snapshard_add_test(sql_simulation_test session_harness pgclient
  SHARD_BY_SEED RandomSqlTest.KeepsThePromises)
snapshard_add_lowest_version_test(sql_simulation_test Random*-*.Replays* 1-6)
