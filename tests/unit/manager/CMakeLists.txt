snapshard_add_test(manager_test manager memory_store simulation external::rocksdb)
