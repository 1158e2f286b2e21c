snapshard_add_library(sql_types common external::absl_time external::gmp)
