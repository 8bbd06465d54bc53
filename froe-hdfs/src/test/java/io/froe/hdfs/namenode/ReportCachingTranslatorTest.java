package io.froe.hdfs.namenode;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import com.google.common.reflect.Reflection;
import io.froe.hdfs.client.BackgroundCalls;
import java.io.IOException;
import java.security.PrivilegedExceptionAction;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.hdfs.protocol.ClientProtocol;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.DatanodeReportTypeProto;
import org.apache.hadoop.hdfs.protocol.proto.ClientNamenodeProtocolProtos.GetDatanodeReportRequestProto;
import org.apache.hadoop.ipc.CallerContext;
import org.apache.hadoop.security.AccessControlException;
import org.apache.hadoop.security.UserGroupInformation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReportCachingTranslatorTest {
  private static final String SUPERUSER = "froe";

  private final AtomicInteger reportCount = new AtomicInteger();
  private final AtomicLong nanos = new AtomicLong();
  private ReportCachingTranslator translator;

  @BeforeEach
  void fetchFirstReport() throws IOException, InterruptedException {
    ClientProtocol nameNode =
        Reflection.newProxy(
            ClientProtocol.class,
            (proxy, method, arguments) -> {
              if (!UserGroupInformation.getCurrentUser().getUserName().equals(SUPERUSER)) {
                throw new AccessControlException("superuser privilege is required");
              }
              reportCount.incrementAndGet();
              return new DatanodeInfo[0];
            });
    translator =
        new ReportCachingTranslator(
            nameNode,
            new Ticker() {
              @Override
              public long read() {
                return nanos.get();
              }
            });
    CallerContext.setCurrent(BackgroundCalls.CONTEXT);
    fetchReport(SUPERUSER);
  }

  @AfterEach
  void clearContext() {
    CallerContext.setCurrent(null);
  }

  @Test
  void sharesAReportAmongBackgroundCallsForItsLifetime() throws Exception {
    fetchReport(SUPERUSER);
    assertThat(reportCount).hasValue(1);

    nanos.addAndGet(ReportCachingTranslator.LIFETIME.toNanos());
    fetchReport(SUPERUSER);
    assertThat(reportCount).hasValue(2);
  }

  @Test
  void buildsANewReportForAnUnmarkedCall() throws Exception {
    CallerContext.setCurrent(null);

    fetchReport(SUPERUSER);

    assertThat(reportCount).hasValue(2);
  }

  @Test
  void checksTheRightsOfAnotherUser() {
    assertThatThrownBy(() -> fetchReport("other"))
        .hasRootCauseInstanceOf(AccessControlException.class);
  }

  private void fetchReport(String userName) throws IOException, InterruptedException {
    GetDatanodeReportRequestProto request =
        GetDatanodeReportRequestProto.newBuilder().setType(DatanodeReportTypeProto.LIVE).build();
    PrivilegedExceptionAction<?> call = () -> translator.getDatanodeReport(null, request);
    UserGroupInformation.createRemoteUser(userName).doAs(call);
  }
}
