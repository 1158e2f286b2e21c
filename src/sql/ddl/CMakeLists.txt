snapshard_add_library(sql_ddl sql_binder external::openssl)
