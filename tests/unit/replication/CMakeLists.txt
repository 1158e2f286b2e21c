snapshard_add_test(replication_test replication simulation)
snapshard_add_lowest_version_test(replication_test
  GroupFaultTest.* 1-50)
