cmake_minimum_required(VERSION 3.25)
project(snapshard VERSION 0.6.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})

add_compile_options(-Wall -Wextra -Werror -Wno-missing-designated-field-initializers
                    -Wno-missing-field-initializers -fno-omit-frame-pointer)
add_link_options(-fuse-ld=lld -static-libstdc++ -static-libgcc)

include(cmake/dependencies.cmake)
include(cmake/targets.cmake)
# A relative path of the optimization profile lets ccache share objects between checkouts. CMake's
# checks above run in other directories, and need the absolute one.
file(RELATIVE_PATH relative_directory ${PROJECT_BINARY_DIR} ${PROJECT_SOURCE_DIR}/cmake)
string(REPLACE "=${PROJECT_SOURCE_DIR}/cmake" "=${relative_directory}" CMAKE_CXX_FLAGS "${CMAKE_CXX_FLAGS}")
enable_testing()

file(GLOB_RECURSE module_files CONFIGURE_DEPENDS src/CMakeLists.txt tests/CMakeLists.txt
     benchmarks/CMakeLists.txt)
foreach(module_file ${module_files})
  cmake_path(GET module_file PARENT_PATH module_directory)
  add_subdirectory(${module_directory})
endforeach()

include(cmake/package.cmake)
