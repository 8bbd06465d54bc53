package io.froe.cli.backup;

import static com.google.common.base.Preconditions.checkArgument;

import io.froe.cli.command.FileStores;
import io.froe.cli.command.OutputOptions;
import io.froe.cli.command.Report;
import io.froe.cli.command.SettingsOptions;
import io.froe.coordinator.store.CatalogRestorer;
import io.froe.coordinator.store.LocalMirror;
import io.froe.coordinator.store.LostEdits;
import io.froe.hdfs.client.HdfsFileStore;
import io.froe.runtime.SystemEnvironment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code froe catalog}: works on the file store, and needs no coordinator. */
@Command(
    name = "catalog",
    description = "Restore a lost or damaged catalog.",
    footer = "  froe catalog restore --config /etc/froe/coordinator-0.properties")
public final class CatalogCommand {
  @Command(
      name = "restore",
      description = {
        "Compare the catalog's mirror with the logs and data files, and list what a restore loses.",
        "With --confirm, replace the catalog by the mirror. Stop all servers and coordinators first."
      },
      footer = "  froe catalog restore --confirm --config /etc/froe/coordinator-0.properties")
  void restoreCatalog(
      @Option(names = "--confirm", description = "Restore, and lose what is listed.")
          boolean isConfirmed,
      @Option(
              names = "--copy",
              paramLabel = "DIRECTORY",
              description =
                  "Take the files that the mirror has lost from here: `mirror` in a coordinator's node.directory. Repeatable.")
          @Nullable List<Path> copyDirectories,
      @Mixin SettingsOptions settings,
      @Mixin OutputOptions output)
      throws IOException {
    List<LocalMirror> copies = new ArrayList<>();
    for (Path directory : Objects.requireNonNullElse(copyDirectories, List.<Path>of())) {
      LocalMirror copy = new LocalMirror(directory);
      checkArgument(
          Files.isDirectory(directory) && !copy.listNames().isEmpty(),
          "--copy %s has no file of a catalog: expected `mirror` in a coordinator's node.directory",
          directory);
      copies.add(copy);
    }
    try (HdfsFileStore fileStore = FileStores.connectToCluster(settings.readSettings());
        SystemEnvironment environment = SystemEnvironment.createEmbedded()) {
      CatalogRestorer restorer = new CatalogRestorer(environment, fileStore, copies);
      String evidenceDirectory = isConfirmed ? restorer.createEvidencePath() : null;
      printPlan(
          evidenceDirectory == null
              ? restorer.planRestore()
              : restorer.restoreCatalog(evidenceDirectory),
          evidenceDirectory,
          output);
    }
    System.err.println(
        isConfirmed
            ? "The catalog is restored. Start the coordinators and the servers."
            : "Nothing has changed. Stop all servers and coordinators, and repeat with --confirm.");
  }

  private static void printPlan(
      CatalogRestorer.Plan plan, @Nullable String evidenceDirectory, OutputOptions output) {
    long mirrorIndex = plan.mirror().header().getVersion().getIndex();
    List<Report> lostEdits = plan.lostEpochs().stream().map(CatalogCommand::describeEpoch).toList();
    output.printReport(
        new Report()
            .addField("mirror_index", mirrorIndex)
            .addTimeField("mirror_retention_time", plan.mirror().header().getRetentionTimeMicros())
            .addField("table_count", plan.mirror().tables().size())
            .addField("range_count", plan.mirror().ranges().size())
            .addField("known_lost_record_count", plan.lastKnownIndex() - mirrorIndex)
            .addField("keeps_all_edits", plan.keepsAllEdits())
            .addJsonList("lost_edits", lostEdits)
            .addJsonField("problems", plan.problems())
            .addField("restored", evidenceDirectory != null)
            .addField("evidence_directory", evidenceDirectory));
    if (!output.isJson()) {
      System.out.println();
      if (plan.keepsAllEdits() || !lostEdits.isEmpty()) {
        output.printList("lost_edits", lostEdits);
      }
      plan.problems().forEach(System.out::println);
      System.out.println(
          "Uncertain: any change of a table, a family or a backup after mirror_index is undone, with the writes to a family that it created.");
    }
  }

  private static Report describeEpoch(LostEdits.Epoch epoch) {
    return new Report()
        .addField("incarnation", epoch.incarnation())
        .addField("epoch", epoch.epoch())
        .addField("lost_edit_count", epoch.editCount())
        .addKeyField("first_key", epoch.firstKey())
        .addKeyField("last_key", epoch.lastKey());
  }
}
