snapshard_add_library(common Threads::Threads)
