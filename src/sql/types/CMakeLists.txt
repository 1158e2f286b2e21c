snapshard_add_library(sql_types txn external::absl external::gmp)
