package io.froe.testing.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.froe.protocol.ClusterVerdict.Level;
import io.froe.protocol.ReplicatedTableList;
import io.froe.protocol.Replication;
import io.froe.protocol.ReplicationStatus;
import io.froe.protocol.ServerList;
import io.froe.protocol.ServerState;
import io.froe.protocol.VersionReport;
import io.froe.protocol.version.ProtocolVersion;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.remote.RemoteWebDriver;

/** Operates the status page in the Chromium of {@code .ci/install-clients}. */
@Tag("full")
@Timeout(180)
final class StatusPageIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int WINDOW_HEIGHT = 800;

  private final FakeStatusNode node = new FakeStatusNode();
  private final RemoteWebDriver browser =
      WebClients.startBrowser(TestClusters.createDirectory(StatusPageIT.class));

  StatusPageIT() throws IOException {
    browser.manage().window().setSize(new Dimension(1280, WINDOW_HEIGHT));
    node.addTable("a");
    node.addTable("b");
  }

  @AfterEach
  void stopBrowserAndNode() {
    browser.quit();
    node.close();
  }

  @Test
  void keepsChosenTableWhileMenuRefreshes() {
    openPage("");
    submitKey("first");
    waitForText("#owner", "owner-of-a-first");

    findElement("option[value=b]").click();
    node.addTable("added");
    waitForText("#table", "added");
    assertThat(findElement("#table").getDomProperty("value")).isEqualTo("b");
    assertThat(findElement("#owner").getText()).isEmpty();
    submitKey("second");

    waitForText("#owner", "owner-of-b-second");
  }

  @Test
  void showsTheLagAndTheErrorOfAReplica() {
    ReplicatedTableList.Builder list = ReplicatedTableList.newBuilder();
    ReplicationStatus.Builder table = list.addTablesBuilder();
    table
        .getTableBuilder()
        .setName("a")
        .getReplicationBuilder()
        .setState(Replication.State.STREAMING);
    table.getSummaryBuilder().setLagMicros(61_500_000).setError("<b>no route</b>");
    node.replicatedTables = list.build();
    openPage("");

    waitForText("#replication", "61.50 s");
    assertThat(findElement("#replication").getText()).contains("streaming", "<b>no route</b>");
  }

  @Test
  void showsWhoRunsWhichRelease() {
    VersionReport.Builder report =
        VersionReport.newBuilder()
            .setClusterVersion(4)
            .setNewestVersion(5)
            .addBlockers("server old");
    report
        .addMembersBuilder()
        .setRole("server")
        .setName("old")
        .setSupportedVersions(ProtocolVersion.createInterval(4, 4));
    report
        .addMembersBuilder()
        .setRole("server")
        .setName("new")
        .setSupportedVersions(ProtocolVersion.createInterval(4, 5));
    report.addMembersBuilder().setRole("namenode").setName("down");
    report
        .addMembersBuilder()
        .setRole("datanode")
        .setSupportedVersions(ProtocolVersion.createInterval(4, 5));
    node.versions = report.build();

    openPage("");

    waitForText("#versions", "Cluster version 4");
    assertThat(findElement("#versions").getText())
        .contains(
            "server 4 1 old",
            "server 4-5 1 new",
            "namenode unreachable 1 down",
            "datanode 4-5 when last registered");
  }

  @Test
  void showsTableOfLinkThatMenuLacks() {
    openPage("#table=short&key=k");

    waitForText("#owner", "owner-of-short-k");
    assertThat(findElement("#table").getDomProperty("value")).isEqualTo("short");
  }

  @Test
  void updatesTitleOfHiddenTab() {
    openPage("");
    waitForText(browser::getTitle, "healthy");
    browser.manage().window().minimize();
    waitForText(() -> (String) browser.executeScript("return document.visibilityState"), "hidden");

    node.level = Level.DOWN;

    waitForText(browser::getTitle, "down");
  }

  @Test
  void showsNoVerdictInTitleOfFrozenTab() {
    openPage("");

    assertThat(
            browser.executeScript(
                "document.dispatchEvent(new Event('freeze')); return document.title"))
        .isEqualTo("Froe: unknown");
  }

  @Test
  void replacesPreviousOwnerWithErrorOfLookup() {
    openPage("#table=a&key=first");
    waitForText("#owner", "owner-of-a-first");

    node.isCoordinatorSilent = true;
    submitKey("second");

    waitForText("#owner", "the coordinator does not answer");
  }

  @Test
  void followsLinkInOpenTab() {
    openPage("#table=a&key=first&server=server-1");
    waitForText("#ranges", "Ranges of server-1");

    openPage("#table=b&key=second");

    waitForText("#owner", "owner-of-b-second");
    assertThat(findElement("#key").getDomProperty("value")).isEqualTo("second");
    assertThat(findElement("#ranges").getText()).isEmpty();
  }

  @Test
  void neverShowsOwnerOfAnotherKeyDuringSlowLookup() {
    openPage("#table=a&key=first");
    waitForText("#owner", "owner-of-a-first");
    browser.executeScript(
        """
        const owner = document.getElementById("owner");
        window.shownText = "";
        new MutationObserver(() => (shownText += owner.textContent))
            .observe(owner, { subtree: true, childList: true, characterData: true });
        """);

    submitKey(FakeStatusNode.SLOW_KEY);
    node.slowRequest.join();
    assertThat(findElement("#owner").getText()).doesNotContain("first");
    submitKey("second");
    waitForText("#owner", "owner-of-a-second");
    node.slowResponse.complete(null);
    node.addTable("added");
    waitForText("#table", "added");

    assertThat((String) browser.executeScript("return shownText"))
        .contains("second")
        .doesNotContain(FakeStatusNode.SLOW_KEY);
  }

  @Test
  void datesSelectedRecoveryAndFollowsNewOne() {
    node.addRecovery("server-0", 1, Instant.parse("2021-06-15T00:00:00Z"));
    node.addRecovery("server-0", 2, Instant.parse("2022-06-15T00:00:00Z"));
    openPage("");
    waitForText("#timeline", "Recovery of server-0");

    findElement("[id='recovery:1']").click();
    waitForText("#timeline", "Recovery of server-0 at 2021-06");
    waitForText("#timeline", "not its latest");
    node.addRecovery("server-0", 3, Instant.parse("2023-06-15T00:00:00Z"));

    waitForText("#timeline", "Recovery of server-0 at 2023-06");
  }

  @Test
  void keepsTimelineOnFirstScreen() {
    node.unavailableRangeCount = 50;
    IntStream.range(0, 50).forEach(index -> node.addTable("table-" + index));
    IntStream.range(0, 50).forEach(index -> node.addRecovery("server-0", index, Instant.EPOCH));
    openPage("");
    waitForText("#timeline", "Recovery of server-0");

    assertThat(findElement("#timeline").getRect().getY()).isLessThan(WINDOW_HEIGHT);
  }

  @Test
  void scrollsToNewRecovery() {
    openPageWithRecoveries();
    browser.executeScript("document.getElementById('recoveries').scrollTop = 200");

    node.addRecovery("new-server", 100, Instant.parse("2023-06-15T00:00:00Z"));

    waitForText("#timeline", "Recovery of new-server");
    assertThat(isUncovered("[id='recovery:100']")).isTrue();
  }

  @Test
  void keepsFocusedRowBelowHeading() {
    openPageWithRecoveries();
    browser.executeScript("document.getElementById('recovery:19').focus()");

    for (int index = 18; index >= 0; index--) {
      browser.switchTo().activeElement().sendKeys(Keys.SHIFT, Keys.TAB);

      assertThat(isUncovered("[id='recovery:" + index + "']:focus")).as("row %d", index).isTrue();
    }
  }

  @Test
  void showsHealTimeAndTimeZoneOnPhone() {
    browser.manage().window().setSize(new Dimension(390, WINDOW_HEIGHT));
    openPageWithRecoveries();

    assertThat(isUncovered("#recoveries td[data-heading='Healed in']")).isTrue();
    assertThat(findElement("#recoveries td[data-heading='Start']").getText())
        .containsPattern("GMT|UTC");
  }

  @Test
  void linksOtherNodesInTabThatWasLoadedHidden() {
    ServerList.Builder list = ServerList.newBuilder();
    list.addServersBuilder()
        .setState(ServerState.LIVE)
        .getAddressBuilder()
        .setName("other-server")
        .setEndpoint("127.0.0.1:1");
    node.servers = list.build();
    browser.manage().window().minimize();
    browser.get(node.getUrl());
    assertThat(node.serverRequest).succeedsWithin(TIMEOUT);
    node.level = Level.DEGRADED;
    waitForText(browser::getTitle, "degraded");

    node.close();

    waitForText(() -> findElement("#verdict").getDomProperty("textContent"), "other-server");
  }

  @Test
  void neverDeniesTheCoordinatorThatItShows() {
    openPage("");
    node.isCoordinatorActive = false;
    waitForText("#notice", "no coordinator is active");
    browser.executeScript(
        """
        window.hasContradiction = false;
        new MutationObserver(() => {
          const text = document.body.textContent;
          hasContradiction ||= text.includes("Active coordinator") && text.includes("no coordinator is active");
        }).observe(document.body, { subtree: true, childList: true, characterData: true });
        """);

    node.isCoordinatorActive = true;

    waitForText("#verdict", "Active coordinator");
    assertThat(browser.executeScript("return hasContradiction")).isEqualTo(false);
  }

  private void openPageWithRecoveries() {
    IntStream.range(0, 20).forEach(index -> node.addRecovery("server-0", index, Instant.EPOCH));
    openPage("");
    waitForText("#timeline", "Recovery of server-0");
  }

  /** Returns whether the top and the bottom of the element are both visible. */
  private boolean isUncovered(String selector) {
    return Boolean.TRUE.equals(
        browser.executeScript(
            """
            const element = document.querySelector(arguments[0]);
            const { left, top, bottom } = element.getBoundingClientRect();
            return [top + 2, bottom - 2].every((y) => element.contains(document.elementFromPoint(left + 2, y)));
            """,
            selector));
  }

  private void openPage(String fragment) {
    browser.get(node.getUrl() + fragment);
    waitForText("#tables", "Tables");
  }

  private void submitKey(String key) {
    findElement("#key").clear();
    findElement("#key").sendKeys(key, Keys.ENTER);
  }

  private WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private void waitForText(String selector, String expectedText) {
    waitForText(() -> findElement(selector).getText(), expectedText);
  }

  private static void waitForText(Supplier<@Nullable String> text, String expectedText) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(text.get()).contains(expectedText));
  }
}
