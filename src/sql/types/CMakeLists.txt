snapshard_add_library(sql_types common external::absl external::gmp)
