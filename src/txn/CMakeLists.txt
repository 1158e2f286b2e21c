snapshard_add_library(txn common)
