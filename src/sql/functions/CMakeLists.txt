snapshard_add_library(sql_functions sql_types sql_parser external::re2 external::openssl external::crypt)
