// Asio's implementation; see CMakeLists.txt.
#include <utility>  // Asio 1.22 uses std::exchange without including it.
// Keep this include after <utility>.
#include <asio/impl/src.hpp>
