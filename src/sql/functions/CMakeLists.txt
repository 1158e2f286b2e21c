snapshard_add_library(sql_functions sql_types external::re2 external::pg_query external::openssl)
