#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "kv/row_store.h"
#include "storage/io/post_function.h"
#include "storage/io/worker_thread.h"

namespace interlock::storage {

// Streams the files of `directory`, and removes the directory when it is destroyed. `thread` does
// all I/O, and an earlier task of it must create the directory.
std::unique_ptr<kv::SnapshotReader> create_directory_reader(std::filesystem::path directory,
                                                            WorkerThread& thread,
                                                            const PostFunction& post);

// Recreates a streamed directory as `directory`. SnapshotWriter::install() makes it durable and
// then calls `install_directory` on `thread`. The function that this returns runs on the replica
// thread, before the caller's callback. A directory that was not installed is removed.
std::unique_ptr<kv::SnapshotWriter> create_directory_writer(
    std::filesystem::path directory, WorkerThread& thread, const PostFunction& post,
    std::function<std::function<void()>()> install_directory);

}  // namespace interlock::storage
