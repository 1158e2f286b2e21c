snapshard_add_library(verify cluster datanode pgclient sql_dump sql_executor)
