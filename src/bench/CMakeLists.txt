snapshard_add_library(bench pgclient external::boost_json Threads::Threads)
