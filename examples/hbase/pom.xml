<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>io.froe</groupId>
  <artifactId>hbase-example</artifactId>
  <version>0.2.0-SNAPSHOT</version>

  <dependencies>
    <dependency>
      <groupId>com.google.cloud.bigtable</groupId>
      <artifactId>bigtable-hbase-2.x</artifactId>
      <version>2.2.0</version>
    </dependency>
  </dependencies>
</project>
