add_executable(edit_store edit_store.cc)
target_link_libraries(edit_store PRIVATE storage)
