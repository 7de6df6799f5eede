# Each <name>_fuzzer.cpp is one target. By default it runs as a short seeded test; scripts/fuzz builds it
# with libFuzzer instead.
option(SITELOG_LIBFUZZER "Link the fuzz targets with libFuzzer (needs Clang)" OFF)

if(SITELOG_LIBFUZZER)
  add_library(fuzz_driver OBJECT libfuzzer_driver.cpp)
  target_link_options(fuzz_driver INTERFACE -fsanitize=fuzzer)
else()
  add_library(fuzz_driver OBJECT seeded_driver.cpp)
endif()
target_link_libraries(fuzz_driver PUBLIC test_support sitelog_backup sitelog_gateway)

add_custom_target(fuzzers)
file(GLOB fuzzer_sources CONFIGURE_DEPENDS *_fuzzer.cpp)
foreach(source ${fuzzer_sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(${name} ${source})
  target_link_libraries(${name} PRIVATE fuzz_driver)
  add_dependencies(fuzzers ${name})
  if(NOT SITELOG_LIBFUZZER)
    add_test(NAME ${name} COMMAND ${name})
  endif()
endforeach()
