target_link_libraries(sitelog_net PUBLIC sitelog_env)
# It needs <linux/tcp.h>, which conflicts with the <netinet/tcp.h> that Asio includes.
set_source_files_properties(${source_root}/net/transport/congestion_control.cpp PROPERTIES SKIP_PRECOMPILE_HEADERS ON)
