# A program that links next_release supports one more cluster version, as the next release will.
add_library(next_release OBJECT cluster_version_range.cc)
target_link_libraries(next_release PRIVATE common)

add_executable(snapshard_next_release)
target_link_libraries(snapshard_next_release PRIVATE next_release cli)
