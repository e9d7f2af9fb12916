#include "storage/rows/snapshot_transfer.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <utility>
#include <vector>

#include "proto/storage.pb.h"
#include "storage/io/checksummed_message.h"
#include "storage/io/failure.h"
#include "storage/io/file.h"
#include "storage/rows/database.h"

namespace interlock::storage {
namespace {

constexpr std::size_t chunk_data_bytes = std::size_t{1} << 20;

class ChunkEncoder {
 public:
  explicit ChunkEncoder(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::optional<std::string> encode_next_chunk() {
    if (sequence_number_ == 0) {
      remaining_paths_.assign(std::filesystem::directory_iterator(directory_), {});
    }
    if (!file_.is_open()) {
      if (remaining_paths_.empty()) return std::nullopt;
      // Otherwise damage on this disk would spread to a follower or a backup.
      if (remaining_paths_.back().extension() == ".sst") verify_table_file(remaining_paths_.back());
      file_ = File(remaining_paths_.back(), O_RDONLY);
      remaining_paths_.pop_back();
      offset_ = 0;
    }
    proto::SnapshotFileChunk chunk;
    chunk.set_sequence_number(sequence_number_++);
    chunk.set_file_name(file_.get_path().filename());
    chunk.set_data(file_.read_at(offset_, chunk_data_bytes));
    offset_ += chunk.data().size();
    if (offset_ == file_.get_size()) file_ = File();
    return encode_checksummed(chunk);
  }

  void remove_directory() const { std::filesystem::remove_all(directory_); }

 private:
  std::filesystem::path directory_;
  std::vector<std::filesystem::path> remaining_paths_;
  File file_;
  std::uint64_t offset_ = 0;
  std::uint64_t sequence_number_ = 0;
};

class ChunkDecoder {
 public:
  explicit ChunkDecoder(std::filesystem::path directory) : directory_(std::move(directory)) {}

  void write_chunk(std::string_view encoded) {
    proto::SnapshotFileChunk chunk;
    decode_checksummed(encoded, "a received snapshot chunk", chunk);
    if (chunk.sequence_number() != sequence_number_ ||
        chunk.file_name().find('/') != std::string::npos) {
      throw make_corruption_error(fmt::format(
          "a received snapshot chunk has sequence_number={} (expected {}) and file_name=\"{}\"",
          chunk.sequence_number(), sequence_number_, chunk.file_name()));
    }
    if (sequence_number_++ == 0) create_durable_directory(directory_);
    if (file_.get_path().filename() != chunk.file_name()) {
      if (file_.is_open()) file_.sync_data();
      file_ = File(directory_ / chunk.file_name(), O_WRONLY | O_CREAT | O_EXCL);
    }
    file_.write_at(file_.get_size(), chunk.data());
  }

  void sync_files() const {
    file_.sync_data();
    sync_directory(directory_);
  }

  void remove_directory() const { std::filesystem::remove_all(directory_); }

 private:
  std::filesystem::path directory_;
  File file_;
  std::uint64_t sequence_number_ = 0;
};

class DirectoryReader final : public kv::SnapshotReader {
 public:
  DirectoryReader(std::filesystem::path directory, WorkerThread& thread, const PostFunction& post)
      : encoder_(std::make_shared<ChunkEncoder>(std::move(directory))),
        thread_(thread),
        scope_(post) {}

  ~DirectoryReader() override {
    thread_.add_task([encoder = encoder_] { encoder->remove_directory(); });
  }

  void read_chunk(std::function<void(std::optional<std::string>)> on_chunk) override {
    thread_.add_task([encoder = encoder_, post = scope_.create_post_function(),
                      on_chunk = std::move(on_chunk)]() mutable {
      auto chunk = std::make_shared<std::optional<std::string>>(encoder->encode_next_chunk());
      post([on_chunk = std::move(on_chunk), chunk] { on_chunk(std::move(*chunk)); });
    });
  }

 private:
  std::shared_ptr<ChunkEncoder> encoder_;  // Used only on thread_.
  WorkerThread& thread_;
  CallbackScope scope_;
};

class DirectoryWriter final : public kv::SnapshotWriter {
 public:
  DirectoryWriter(std::filesystem::path directory, WorkerThread& thread, const PostFunction& post,
                  std::function<std::function<void()>()> install_directory)
      : decoder_(std::make_shared<ChunkDecoder>(std::move(directory))),
        install_directory_(std::move(install_directory)),
        thread_(thread),
        scope_(post) {}

  ~DirectoryWriter() override {
    if (!is_installing_) thread_.add_task([decoder = decoder_] { decoder->remove_directory(); });
  }

  void write_chunk(std::string chunk, std::function<void()> on_written) override {
    thread_.add_task([decoder = decoder_, post = scope_.create_post_function(),
                      chunk = std::move(chunk), on_written = std::move(on_written)]() mutable {
      decoder->write_chunk(chunk);
      post(std::move(on_written));
    });
  }

  void install(std::function<void()> on_installed) override {
    is_installing_ = true;
    thread_.add_task([decoder = decoder_, post = scope_.create_post_function(),
                      install_directory = install_directory_,
                      on_installed = std::move(on_installed)]() mutable {
      decoder->sync_files();
      post([finish_install = install_directory(), on_installed = std::move(on_installed)] {
        finish_install();
        on_installed();
      });
    });
  }

 private:
  std::shared_ptr<ChunkDecoder> decoder_;  // Used only on thread_.
  std::function<std::function<void()>()> install_directory_;
  bool is_installing_ = false;
  WorkerThread& thread_;
  CallbackScope scope_;
};

}  // namespace

std::unique_ptr<kv::SnapshotReader> create_directory_reader(std::filesystem::path directory,
                                                            WorkerThread& thread,
                                                            const PostFunction& post) {
  return std::make_unique<DirectoryReader>(std::move(directory), thread, post);
}

std::unique_ptr<kv::SnapshotWriter> create_directory_writer(
    std::filesystem::path directory, WorkerThread& thread, const PostFunction& post,
    std::function<std::function<void()>()> install_directory) {
  return std::make_unique<DirectoryWriter>(std::move(directory), thread, post,
                                           std::move(install_directory));
}

}  // namespace interlock::storage
