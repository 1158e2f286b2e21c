#include "cli/migrate_commands.h"

#include <memory>

#include "migrate/commands.h"

namespace snapshard::cli {

void AddMigrateCommands(CLI::App& parent, void (*handle_result)(const Status&)) {
  CLI::App& group =
      *parent.add_subcommand("migrate", "Move a running PostgreSQL database in, and back");
  group.require_subcommand(1);
  const auto options = std::make_shared<migrate::Options>();
  const auto add_command = [&](const char* name, const char* description,
                               Status (*run)(const migrate::Options&)) -> CLI::App& {
    CLI::App& app = *group.add_subcommand(name, description);
    app.add_option("--plan", options->plan_file, "The plan file, which `assess` writes")
        ->required();
    if (run != migrate::Assess && run != migrate::CleanUp) {
      app.add_option("--jobs", options->job_count, "Parallel connections (default 8)")
          ->check(CLI::Range(1, 256));
    }
    app.callback([=] { handle_result(run(*options)); });
    return app;
  };
  CLI::App& assess =
      add_command("assess", "List what is unsupported, and write a plan", migrate::Assess);
  assess.add_option("--source", options->source_url,
                    "A superuser's URL for PostgreSQL, without a password");
  assess
      .add_option("--target", options->target_urls,
                  "A superuser's URL for Snapshard, without a password; repeat it to use several "
                  "coordinators")
      ->allow_extra_args(false)
      ->delimiter('\n');
  add_command("run", "Create the schema, copy the rows, and apply changes until the cutover",
              migrate::Run);
  add_command("verify", "Compare every table with the source", migrate::Verify);
  CLI::App& cutover = add_command(
      "cutover", "Move the writes to Snapshard, and start the stream back", migrate::CutOver);
  cutover.add_flag("--back", options->is_back, "Move them back to PostgreSQL");
  cutover
      .add_option("--timeout", options->timeout_s,
                  "Seconds to wait for running transactions before writes resume where they were "
                  "(default 5)")
      ->check(CLI::Range(0.1, 86'400.0));
  add_command("cleanup", "End or abandon the migration, and remove its slots", migrate::CleanUp);
}

}  // namespace snapshard::cli
