#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/import/importer.h"

namespace interlock::cli {
namespace {

struct ImportArguments {
  std::vector<std::string> paths;
  ConnectionOptions connection;
  ImportOptions options;
};

void import_files(ImportArguments& arguments) {
  arguments.options.connection_strings = arguments.connection.list_connection_strings();
  for (const std::string& path : arguments.paths) {
    ImportResult result;
    try {
      result = import_file(path, arguments.options);
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{}: {}", path, error.what()));
    }
    fmt::print("{}: imported {} rows", path, result.new_row_count);
    if (result.earlier_row_count > 0) {
      fmt::print(", and skipped {} that an earlier run imported", result.earlier_row_count);
    }
    fmt::print("\n");
  }
}

}  // namespace

void add_import_command(CLI::App& application) {
  const auto arguments = std::make_shared<ImportArguments>();
  ImportOptions& options = arguments->options;
  CLI::App* command = application.add_subcommand(
      "import", "Load CSV files into a table; run it again to resume after an interruption");
  command->add_option("files", arguments->paths, "CSV files with a header")->required();
  command->add_option("--table", options.table_name, "An existing table")->required();
  arguments->connection.add_options(*command);
  command->add_option("--jobs", options.job_count, "Parallel connections")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
  command
      ->add_option("--chunk-rows", options.chunk_row_count,
                   "Rows in each transaction. Default: 10000, or 1000 for a table with a trigger")
      ->check(CLI::Range(1, 100'000));
  command->add_option("--skip-column", options.skipped_column_names, "A header to leave out")
      ->allow_extra_args(false);
  command->add_option("--encoding", options.encoding, "For example WINDOWS-1252")
      ->capture_default_str();
  command
      ->add_option_function<std::string>(
          "--decimal-mark",
          [&](const std::string& name) {
            options.spelling.decimal_mark =
                name == "point" ? DecimalMark::point : DecimalMark::comma;
          },
          "Settles numbers such as 1,234")
      ->check(CLI::IsMember({"point", "comma"}));
  command
      ->add_option_function<std::string>(
          "--date-order",
          [&](const std::string& name) {
            options.spelling.date_order =
                name == "dmy" ? DateOrder::day_month_year : DateOrder::month_day_year;
          },
          "Settles dates such as 01/02/2026")
      ->check(CLI::IsMember({"dmy", "mdy"}));
  command->add_flag("--restart", options.is_restarted,
                    "Import every row, even those that an earlier run imported");
  command->callback([arguments] { import_files(*arguments); });
}

}  // namespace interlock::cli
