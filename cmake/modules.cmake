set(generated_directory ${PROJECT_BINARY_DIR}/generated)
file(MAKE_DIRECTORY ${generated_directory})

# Builds the library sitelog_<name> from every .cpp and .proto file under src/<directory>, whose last
# component is <name>. src/<directory>/module.cmake, if it exists, adds settings that only this module needs.
function(add_module directory)
  get_filename_component(name ${directory} NAME)
  cmake_parse_arguments(PARSE_ARGV 1 module "" "" DEPENDS)
  set(source_root ${PROJECT_SOURCE_DIR}/src)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${source_root}/${directory}/*.cpp)
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS RELATIVE ${source_root} ${source_root}/${directory}/*.proto)
  foreach(schema ${schemas})
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc --proto_path=${source_root} --cpp_out=${generated_directory} ${schema}
      DEPENDS ${source_root}/${schema})
    list(APPEND sources ${stem}.cc)
  endforeach()
  add_library(sitelog_${name} STATIC ${sources})
  target_include_directories(sitelog_${name} PUBLIC ${source_root})
  target_include_directories(sitelog_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(sitelog_${name} PUBLIC ${module_DEPENDS})
  if(name MATCHES "^(net|monitor|frontend|gateway|node|admin|bench|backup|http|local_cluster)$")
    use_precompiled_headers(sitelog_${name} network)
  else()
    use_precompiled_headers(sitelog_${name} base)
  endif()
  include(${source_root}/${directory}/module.cmake OPTIONAL)
endfunction()
