package io.froe.testing.architecture;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.core.domain.properties.HasOwner.Predicates.With.owner;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.froe.client.IdempotencyTokenInterceptor;
import io.froe.hdfs.extension.HadoopInternals;
import io.froe.runtime.filestore.FileStore;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("io/froe/protocol/"))
          // This package belongs to froe-hdfs-client.
          .withImportOption(location -> !location.contains("io/froe/storage/filestore/"))
          .importPackages("io.froe");
  private static final String[] SIMULATED_PACKAGES = {
    "io.froe.log..",
    "io.froe.logservice..",
    "io.froe.storage..",
    "io.froe.coordinator..",
    "io.froe.sql..",
    "io.froe.metrics..",
    "io.froe.rollup..",
    "io.froe.server..",
    "io.froe.client.."
  };

  @Test
  void modulesDependOneWay() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("runtime")
        .definedBy("io.froe.runtime..")
        .layer("transport")
        .definedBy("io.froe.transport..", "io.froe.rpc..")
        .layer("client")
        .definedBy("io.froe.client..")
        .layer("log service")
        .definedBy("io.froe.logservice..")
        .layer("log")
        .definedBy("io.froe.log..")
        .layer("sql")
        .definedBy("io.froe.sql..")
        .layer("storage")
        .definedBy(
            resideInAPackage("io.froe.storage..")
                .and(not(resideInAPackage("io.froe.storage.filestore"))))
        .layer("coordinator")
        .definedBy("io.froe.coordinator..")
        .layer("server")
        .definedBy("io.froe.server..")
        .layer("ingest")
        .definedBy("io.froe.ingest..")
        .layer("hdfs")
        .definedBy("io.froe.hdfs..")
        .layer("daemon")
        .definedBy("io.froe.daemon..")
        .layer("tests")
        .definedBy("io.froe.simulation..", "io.froe.testing..")
        .layer("tools")
        .definedBy("io.froe.cli..", "io.froe.bench..")
        .whereLayer("runtime")
        .mayNotAccessAnyLayer()
        .whereLayer("transport")
        .mayOnlyAccessLayers("runtime")
        .whereLayer("client")
        .mayOnlyAccessLayers("runtime", "transport")
        .whereLayer("log service")
        .mayOnlyAccessLayers("runtime", "transport")
        .whereLayer("log")
        .mayOnlyAccessLayers("runtime", "log service")
        .whereLayer("storage")
        .mayOnlyAccessLayers("runtime", "log")
        .whereLayer("coordinator")
        .mayOnlyAccessLayers("runtime", "transport", "log", "storage")
        .whereLayer("sql")
        .mayNotAccessAnyLayer()
        .whereLayer("server")
        .mayOnlyAccessLayers("sql", "runtime", "transport", "log", "storage", "client")
        .whereLayer("ingest")
        .mayOnlyAccessLayers("runtime", "transport", "client", "server")
        .whereLayer("hdfs")
        .mayOnlyAccessLayers("runtime", "transport", "log service", "log")
        .whereLayer("daemon")
        .mayOnlyAccessLayers(
            "runtime",
            "transport",
            "log",
            "storage",
            "client",
            "coordinator",
            "server",
            "ingest",
            "hdfs")
        .whereLayer("tests")
        .mayNotBeAccessedByAnyLayer()
        .check(CLASSES);
  }

  /** Programs add only the jar of froe-client to the class path of Google's client. */
  @Test
  void interceptorsNeedNoOtherModule() {
    String interceptorClasses = "client\\.(\\w+Interceptor|OpenBatchEntries|BatchOperation)";
    noClasses()
        .that()
        .haveNameMatching("io\\.froe\\." + interceptorClasses + ".*")
        .should()
        .dependOnClassesThat()
        .haveNameMatching("io\\.froe\\.(?!" + interceptorClasses + ").*")
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("io.froe.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void storageDoesNotUseGrpc() {
    noClasses()
        .that()
        .resideInAnyPackage("io.froe.log..", "io.froe.storage..")
        .should()
        .dependOnClassesThat()
        .resideInAPackage("io.grpc..")
        .check(CLASSES);
  }

  @Test
  void logAndStorageDoNotRequireOneStoreForAllFiles() {
    noClasses()
        .that()
        .resideInAnyPackage("io.froe.log..", "io.froe.storage..")
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(FileStore.class)
        .check(CLASSES);
  }

  @Test
  void onlyHadoopInternalsOpensPrivateMembersOfHadoop() {
    noClasses()
        .that()
        .resideInAPackage("io.froe.hdfs..")
        .and(not(belongToAnyOf(HadoopInternals.class)))
        .should()
        .callMethodWhere(target(name("setAccessible")))
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("org.apache.commons.lang3.reflect")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeUsesNeitherHadoopNorZooKeeper() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.apache.hadoop..", "org.apache.zookeeper..", "org.apache.curator..")
        .check(CLASSES);
  }

  @Test
  void simulatedCodeGetsTimeAndThreadsFromTheEnvironment() {
    noClasses()
        .that()
        .resideInAnyPackage(SIMULATED_PACKAGES)
        // It runs inside Google's client, which has no Environment.
        .and(not(belongToAnyOf(IdempotencyTokenInterceptor.class)))
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethodWhere(target(name("now")).and(target(owner(resideInAPackage("java.time")))))
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Clock.class, ThreadLocalRandom.class, Executors.class)
        .orShould()
        .dependOnClassesThat()
        .resideInAPackage("io.froe.runtime.process")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .callMethod(Thread.class, "sleep", long.class)
        .orShould()
        .callMethod(CompletableFuture.class, "get")
        .check(CLASSES);
  }
}
